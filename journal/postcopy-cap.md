# Capping postcopy
