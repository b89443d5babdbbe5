// Two builds of this differ only in a variable's first value.
int weight = WEIGHT;
