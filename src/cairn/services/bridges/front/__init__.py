"""What fronts do for bridges: recognising them, asking them, and sending to them."""
