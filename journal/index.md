# The bugs of 0.7.0
