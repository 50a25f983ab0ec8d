"""Members: signing in, profiles, devices and what is sent to them."""
