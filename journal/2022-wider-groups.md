# A larger job has wider groups, and more rows of parity

Placeholder
