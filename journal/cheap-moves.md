# Cheap moves
