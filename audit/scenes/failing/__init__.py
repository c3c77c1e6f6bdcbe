"""Scenes of known issues and stated limits. Each must show its fault, and its control must not."""
