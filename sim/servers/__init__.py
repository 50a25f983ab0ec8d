"""Real homeservers on loopback, started and measured from outside."""
