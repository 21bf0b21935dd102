"""Checks of a record, one file for each promise. Only `canaries` and the hash of the chain need more than Python itself."""
