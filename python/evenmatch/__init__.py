"""A client for Evenmatch clusters that takes and gives Arrow tables."""

from .client import Client
from .connection import EvenmatchError

__all__ = ["Client", "EvenmatchError"]
