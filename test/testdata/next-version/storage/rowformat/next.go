package rowformat

// revisionRecordVersion is IncarnationRecordVersion with Record.Revision after the first byte.
const revisionRecordVersion = absoluteCollectionRecordVersion + 1
