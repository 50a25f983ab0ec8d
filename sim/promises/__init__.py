"""The promise checker: load that keeps a record, faults, and a judge that reads only the record."""
