# Replication without an object for each proposal

## Problem

Seven nodes on four cores carried 11,900 booking writes/s. Replication, transport and the front end allocated about 1,900 bytes a write at
each replica. The largest parts were the archive's copy (380), the frame (310), proposals and their keys (230), and messages (180).

## Changes

The archive keeps a received frame in place, and archived proposals return to a pool.
