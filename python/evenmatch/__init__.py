"""Finds the duplicates in Arrow tables, on an Evenmatch cluster or without one."""

from .client import Client
from .connection import EvenmatchError
from .local import dedupe

__all__ = ["Client", "EvenmatchError", "dedupe"]
