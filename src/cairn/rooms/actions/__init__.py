"""Operations by which local users change rooms."""
