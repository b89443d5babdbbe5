# 1880-a-commit-is-a-chain
