"""What the data path costs, beside what the machine allows. See README.md."""
