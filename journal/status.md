# Status of 0.9.1
