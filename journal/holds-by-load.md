# Holds by load
