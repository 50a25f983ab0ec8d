"""The operations that store imported data. Each is harmless to repeat."""
