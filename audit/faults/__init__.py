"""Runs a local cluster and breaks it."""
