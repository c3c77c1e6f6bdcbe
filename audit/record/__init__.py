"""Drives publishers and subscribers, and writes down what they send and get."""
