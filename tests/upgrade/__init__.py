"""Whole pools that a released program has run through faults, kept in formats/VERSION, and what they held."""
