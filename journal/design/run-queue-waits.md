# Threads that wait beside idle processors

## The question

At full size, a [saturated node's](../reviews/write-phases-at-full-size.md) threads waited in the kernel's run queue for as long as they ran, while 27% of its machine was idle.
Why, and can the node avoid it? One machine without tunnels does not show it. Three machines of 4 cores with a generator each should, under more load than they carry.
