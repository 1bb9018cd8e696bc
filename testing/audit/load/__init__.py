"""The random part of a run: concurrent clients, and the faults that strike meanwhile."""
