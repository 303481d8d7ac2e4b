# Separating the guides from the reference

## Problem

The eight pages between first use and production had 20232 words by `wc -w`. Each fix had added its rare case to the page of its feature.
A reader met the client library defects before any error handling, and the admission thresholds before the procedure for a lost machine, which was one sentence under "Rebuild a node".

## Options

| Option | Result |
| --- | --- |
| Shorten the sentences in place | Not tried. They were already too dense, and the limit of 12,000 words would have cost facts |
| Add a tutorial beside the old pages | Not tried. Every procedure would exist twice, and the tests run only those of operations.md |
| Put the reference in a subdirectory | Not tried. Error messages and tests name the paths of existing pages, so only a part of the reference could move |
| Keep the guides' paths, and move their details to ten new pages | Chosen. The guides have 8536 words |

The manual as a whole did not shrink, since no fact was dropped and examples were added. Many reference tables, and the pages on internals, keep their dense wording.

Three headings stay in the guides although their cases are rare, because error messages quote them: "After a reboot", "Replicas differ" and "A forked membership".

## Checks

- A script listed each number, code span and link of an old page that its successors lacked. It showed two lost facts, both restored:
  the recipes also run under `MULTI`, and a drained replica votes again after 30 s. It cannot see a lost sentence that has none of the three.
- `scripts/walk-operations.sh` ran operations.md, followed by the new shell blocks of scaling.md, security.md and backup.md. The node to be replaced was stopped first,
  and the procedure for a dead node ran once more after that node's directory was deleted.
- The new Python, JavaScript and Go examples of clients.md ran on a local cluster. The retry loop took the stock once across a partition of 6 s.
- Running the recipes of booking.md in order failed at the last one, which reused the hold's token `ID` for another command. It now has its own.
- `TestRelativeLinksResolve` checks every relative link and anchor. It parses with goldmark, so that code blocks yield neither links nor headings.
