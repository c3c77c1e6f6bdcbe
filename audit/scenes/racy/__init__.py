"""Scenes of known issues that a race decides. Each has its control within it, and may give either verdict."""
