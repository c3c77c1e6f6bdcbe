"""An independent check of tickproof's promises, written from its manual. See docs/audit.md."""
