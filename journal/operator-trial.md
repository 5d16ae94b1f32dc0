# The manual, as a new operator meets it

## The pause between sites
