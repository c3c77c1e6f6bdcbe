"""Scenes in which the system must be right."""
