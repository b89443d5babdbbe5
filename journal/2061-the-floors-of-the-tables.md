# The floors of the tables
