# Send the coldest blocks first
